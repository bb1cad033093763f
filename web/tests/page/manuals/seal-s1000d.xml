<?xml version="1.0" encoding="UTF-8"?>
<dmodule>
  <identAndStatusSection>
    <dmAddress>
      <dmIdent><dmCode modelIdentCode="TUG" systemDiffCode="A" systemCode="28" subSystemCode="1" subSubSystemCode="0" assyCode="05" disassyCode="00" disassyCodeVariant="A" infoCode="520" infoCodeVariant="B" itemLocationCode="C"/></dmIdent>
      <dmAddressItems><dmTitle><techName>Fire pump</techName><infoName>Seal change</infoName></dmTitle></dmAddressItems>
    </dmAddress>
  </identAndStatusSection>
  <content>
    <warningsAndCautions><warning id="hot"><warningAndCautionPara>The casing is hot.</warningAndCautionPara></warning></warningsAndCautions>
    <procedure>
      <preliminaryRqmts>
        <reqSpares><spareDescrGroup><spareDescr id="seal"><name>Shaft seal</name><partRef partNumberValue="SK-4471"/><reqQuantity>1</reqQuantity></spareDescr></spareDescrGroup></reqSpares>
      </preliminaryRqmts>
      <mainProcedure>
        <proceduralStep warningRefs="hot">
          <para>Discard the <internalRef internalRefId="seal"/>.</para>
          <proceduralStep><para>Lift <quantity><quantityGroup><quantityValue quantityUnitOfMeasure="kg">40</quantityValue></quantityGroup></quantity> slowly.</para></proceduralStep>
        </proceduralStep>
        <proceduralStep><para>Torque to <quantity><quantityGroup quantityUnitOfMeasure="N.m"><quantityValue>20</quantityValue><quantityTolerance>2</quantityTolerance></quantityGroup></quantity>.</para></proceduralStep>
      </mainProcedure>
    </procedure>
  </content>
</dmodule>
